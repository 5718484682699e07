version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/porchester-graph/bulkmover/api
  - local: protoc-gen-go-grpc
    out: .
    # The stubs of the public API go to package bulkmoverpb, apart from their messages.
    opt:
      - module=github.com/porchester-graph/bulkmover/api
      - Mbulkmoverpb/admin.proto=github.com/porchester-graph/bulkmover/api/bulkmoverpb;bulkmoverpb
      - Mbulkmoverpb/kv.proto=github.com/porchester-graph/bulkmover/api/bulkmoverpb;bulkmoverpb
