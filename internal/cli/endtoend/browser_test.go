package endtoend

import (
	"context"
	_ "embed"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
)

//go:embed testdata/visitor.js
var visitorScript string

func TestPageRefreshesInBrowser(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("the test needs chromium")
	}
	const name = `<img src="x">`
	u, _ := startKillableCluster(t, 2)
	u.createPartition(name, 1, 1)
	u.startReads(name)
	u.runCommand("move", "start", name, "--to", 2, "--cutover", "manual")
	waitUntil(t, "the page has a chart", func() bool { return strings.Contains(u.fetchPage(u.Nodes[4], "/"), "<svg") })

	// The proxy adds the visitor to the first page. It changes a heading in the later ones, and adds a section and a
	// row before the elements that the visitor uses.
	var pageCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: u.Nodes[4].HTTPAddress})
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path != "/" {
			return nil
		}
		edits := strings.NewReplacer("</head>", `<script src="visitor.js" defer></script></head>`)
		if pageCount.Add(1) > 1 {
			edits = strings.NewReplacer("<h2>Groups", "<h2>GROUPS", "</header>",
				`</header><section id="added"></section>`,
				`<tr id="group-0">`, `<tr id="added-row"><td>added<tr id="group-0">`)
		}
		body, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(strings.NewReader(edits.Replace(string(body))))
		response.Header.Del("Content-Length")
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("/", proxy)
	mux.HandleFunc("/visitor.js", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/javascript")
		_, _ = io.WriteString(writer, visitorScript)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(), "--window-size=390,500",
		"--virtual-time-budget=7000", "--dump-dom", server.URL,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root without it.
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	document, err := exec.CommandContext(ctx, "chromium", arguments...).Output()
	requireNoError(t, err)
	requireContains(t, string(document),
		`data-failures=""`, "<h2>GROUPS", `<tr id="added-row">`, `<bdi>&lt;img src="x"&gt;</bdi>`,
		`<path class="write"`,
		`<p id="alert" role="alert"></p>`, `<p id="updated"`)
}
