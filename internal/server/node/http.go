package node

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/porchester-graph/bulkmover/internal/server/webui"
)

// newHTTPServer bounds the size and the duration of each request, because a caller needs no certificate to send one.
// A parsed header takes up to 14 times its size. Package pprof extends WriteTimeout by the duration of a profile.
func newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, MaxHeaderBytes: 8 << 10,
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
	}
}

func (n *node) newHTTPHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := n.replica.CheckReady(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ready")
	})
	mux.Handle("GET /metrics", n.newMetricsHandler())
	webui.Register(mux, n.router.proxy.Admin())
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}
