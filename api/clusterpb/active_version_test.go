package clusterpb

import "testing"

func TestCallNeedsBothEndsToSupportTheOtherActiveVersion(t *testing.T) {
	address, finalized := NewPeerAddress(1, 4, "host:1"), &ActiveVersion{}
	finalized.Raise(ClusterVersion5)
	finalized.Raise(ClusterVersion4)
	for _, test := range []struct {
		version, maxVersion                            uint64
		isAcceptedByUnfinalized, isAcceptedByFinalized bool
	}{
		{3, 0, false, false}, {4, 0, true, false}, {4, 5, true, true}, {5, 5, true, true}, {5, 6, true, true}, {6, 6, true, true},
		{7, 7, false, false},
	} {
		called := NewTarget("graph", address)
		called.ProtocolVersion, called.MaxProtocolVersion = test.version, test.maxVersion
		unfinalizedError, finalizedError := NewTarget("graph", address).CheckCall(called), finalized.NewTarget("graph", address).CheckCall(called)
		if (unfinalizedError == nil) != test.isAcceptedByUnfinalized || (finalizedError == nil) != test.isAcceptedByFinalized {
			t.Errorf("%+v gave %v and %v", test, unfinalizedError, finalizedError)
		}
	}
}
