package client

import (
	"context"
	"errors"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// minNodeStallTimeout is how long an attempt that only one node can serve stays on a silent connection.
const minNodeStallTimeout = time.Second

// InvokeNode makes one attempt of a call without an effect on any record, at the node with address. A node uses it to
// forward the calls that name a snapshot.
func (c *Client) InvokeNode(ctx context.Context, address, method string, request, response any) error {
	return c.invokeNode(ctx, address, method, request, response, 0)
}

// invokeNode abandons the attempt once its connection is silent, after a time that doubles with attemptCount. Unlike a
// stallWatcher, it ignores which node leads.
func (c *Client) invokeNode(ctx context.Context, address, method string, request, response any, attemptCount int) error {
	target := c.getNode(address)
	connection, isReady, err := target.selectConnection(false)
	if err == nil && !isReady && !waitForHandshake(ctx, connection, minNodeStallTimeout) {
		err = errors.New("the handshake has not completed")
	}
	if err != nil {
		return newCallError(bulkmoverpb.NewUnavailable("no connection to %s: %v", address, err), false, nil)
	}
	attemptContext, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	stallTimeout := max(minNodeStallTimeout, target.getStallTimeout()) << min(attemptCount/2, 2)
	defer time.AfterFunc(maxStallTimeout, func() {
		for target.checkConnections(); notify.Sleep(attemptContext, maxStallTimeout) == nil; target.checkConnections() {
			if connection.getSilence() >= stallTimeout {
				abandon(errPathStalled)
			}
		}
	}).Stop()
	if err = target.send(attemptContext, connection, redirectCall, method, request, response, nil).err; err == nil {
		return nil
	}
	if errors.Is(context.Cause(attemptContext), errPathStalled) {
		err = bulkmoverpb.NewUnavailable("%s sent nothing for %v", address, stallTimeout)
	}
	return newCallError(err, false, nil)
}
