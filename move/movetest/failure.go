package movetest

import "fmt"

// failure is the panic value that ends a check. A check does not use testing.T for that, so that this package's own
// tests can expect a broken host to fail.
type failure struct{ error }

func failf(format string, arguments ...any) { panic(failure{fmt.Errorf(format, arguments...)}) }

// requireSuccess fails the check if err, which is the result of operation, is not nil.
func requireSuccess(err error, operation string) {
	if err != nil {
		failf("%s: %w", operation, err)
	}
}

// captureFailure runs check, and returns its failure or nil.
func captureFailure(check func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	check()
	return nil
}
