package pacing

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// startBudget runs a budget until the test ends. If guardLimit is not 0, another member leads and reports that limit.
func startBudget(t *testing.T, hints Hints, guardLimit float64) *Budget {
	budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler), Hints: hints})
	go budget.Run(t.Context())
	go func() {
		ticker := time.NewTicker(tickDuration)
		defer ticker.Stop()
		for guardLimit > 0 {
			budget.ObservePeer(2, true, &clusterpb.PacingReport{GroupBytesPerSecond: guardLimit, UnixNanoseconds: time.Now().UnixNano()})
			select {
			case <-ticker.C:
			case <-t.Context().Done():
				return
			}
		}
	}()
	synctest.Wait()
	return budget
}

// measureRate returns the bytes per second that four streams get in duration. Each calls onBlock for every admitted block.
func measureRate(duration time.Duration, newPacer func(Work) Pacer, onBlock func(streamIndex, blockBytes int)) float64 {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var streams sync.WaitGroup
	var totalBytes atomic.Int64
	for streamIndex := range 4 {
		pacer := newPacer(&clusterpb.StageFileRequest{StoreId: uint64(streamIndex)})
		streams.Go(func() {
			for ctx.Err() == nil {
				if blockBytes := SelectWriteBytes(pacer, modelBlockBytes); pacer.Wait(ctx, blockBytes) == nil {
					onBlock(streamIndex, blockBytes)
					totalBytes.Add(int64(blockBytes))
				}
			}
		})
	}
	streams.Wait()
	return float64(totalBytes.Load()) / duration.Seconds()
}

func TestOnlyTheDownloadsOfALaggingFollowerExceedTheGuardsLimit(t *testing.T) {
	const guardLimit, deviceLimit = 50 * megabyte, 200 * megabyte
	hints := Hints{"disk": deviceLimit, "incoming link": deviceLimit, "outgoing link": deviceLimit}
	synctest.Test(t, func(t *testing.T) {
		budget := startBudget(t, hints, guardLimit)
		for range 20 {
			end := budget.BeginLateDownload()
			time.Sleep(2 * tickDuration)
			if end(); budget.GetRate() != guardLimit {
				t.Fatalf("the rate after short waits is %.0f bytes/s; expected the guard's limit", budget.GetRate())
			}
			time.Sleep(time.Millisecond)
		}
		end := budget.BeginLateDownload()
		time.Sleep(minLagTime + 2*tickDuration)
		for name, newPacer := range map[string]func(Work) Pacer{"receives": budget.NewReceivePacer, "writes": budget.NewWritePacer} {
			if rate := measureRate(time.Second/2, newPacer, func(int, int) {}); rate < 0.95*deviceLimit {
				t.Errorf("%s ran at %.0f bytes/s; expected the device's limit", name, rate)
			}
			if usage := budget.GetReport().UsedBytesPerSecond; usage > guardLimit {
				t.Errorf("the report has a usage of %.0f bytes/s for %s; expected at most the guard's limit", usage, name)
			}
		}
		if rate := measureRate(time.Second, budget.NewSendPacer, func(int, int) {}); rate > 1.05*guardLimit {
			t.Errorf("sends ran at %.0f bytes/s; expected the guard's limit", rate)
		}
		end()
		if time.Sleep(lagHoldTime + 2*tickDuration); budget.GetRate() != guardLimit {
			t.Errorf("the rate after the download is %.0f bytes/s; expected the guard's limit", budget.GetRate())
		}
	})
}

func TestLaggingLeaderKeepsTheGuardsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(Config{Logger: slog.New(slog.DiscardHandler)})
		budget.ObservePeer(2, false, &clusterpb.PacingReport{})
		budget.report = &clusterpb.PacingReport{GroupBytesPerSecond: 10 * megabyte}
		defer budget.BeginLateDownload()()
		time.Sleep(minLagTime)
		if budget.applyLimits(); budget.GetRate() != 10*megabyte {
			t.Errorf("the rate is %.0f bytes/s; expected the guard's limit", budget.GetRate())
		}
	})
}

func TestLateBlocksCostLittleOfAGuardsLimitFarBelowTheLinks(t *testing.T) {
	const guardLimit = 30 * megabyte
	synctest.Test(t, func(t *testing.T) {
		budget := startBudget(t, Hints{"disk": 300 * megabyte, "incoming link": 300 * megabyte}, guardLimit)
		var blockCount atomic.Int64
		time.Sleep(2 * tickDuration)
		// The delays vary too much for a backlog.
		rate := measureRate(2*time.Second, budget.NewReceivePacer, func(_, blockBytes int) {
			budget.RecordReceiveDelay(time.Duration(5+20*(blockCount.Add(1)%2))*time.Millisecond, blockBytes)
		})
		if rate < 0.88*guardLimit {
			t.Errorf("the rate is %.0f bytes/s; expected at least 88%% of the guard's limit", rate)
		}
	})
}

func TestLimitThatLateBlocksHalveStillRises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := startBudget(t, Hints{"disk": 300 * megabyte}, 0)
		var blockCount atomic.Int64
		rate := measureRate(2*time.Second, budget.NewReceivePacer, func(_, blockBytes int) {
			budget.RecordReceiveDelay(time.Duration(5+20*(blockCount.Add(1)%2))*time.Millisecond, blockBytes)
		})
		if rate < 2*initialBytesPerSecond {
			t.Errorf("the rate is %.0f bytes/s; expected at least twice the initial limit", rate)
		}
	})
}

func TestSendLimitFallsOnlyForADelayOfEveryReceiver(t *testing.T) {
	const initialLimit = 200 * megabyte
	for name, c := range map[string]struct {
		// receiverIDs is indexed by stream. Only the blocks of slowReceiverID are late, unless that is 0.
		receiverIDs    [4]uint64
		slowReceiverID uint64
		isMeasured     bool
	}{
		"the only receiver is slow": {[4]uint64{7, 7, 7, 7}, 7, false},
		"one of two is slow":        {[4]uint64{7, 7, 7, 8}, 7, false},
		"both are slow":             {[4]uint64{7, 7, 8, 8}, 0, true},
		"they are unknown":          {[4]uint64{}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				budget := startBudget(t, Hints{"outgoing link": initialLimit}, 0)
				rate := measureRate(time.Second, budget.NewSendPacer, func(streamIndex, blockBytes int) {
					receiverID, delay := c.receiverIDs[streamIndex], time.Duration(0)
					if c.slowReceiverID == 0 || c.slowReceiverID == receiverID {
						delay = 3 * time.Millisecond
					}
					budget.RecordSendDelay(receiverID, delay, blockBytes)
				})
				if limit := budget.GetHints()["outgoing link"]; limit < initialLimit != c.isMeasured {
					t.Errorf("the limit is %.0f bytes/s; expected a reduction: %v", limit, c.isMeasured)
				}
				if c.slowReceiverID != 0 && c.receiverIDs[3] != c.slowReceiverID && rate < 0.95*initialLimit {
					t.Errorf("the rate is %.0f bytes/s; expected the whole limit", rate)
				}
			})
		})
	}
}

// A write takes 0.1 ms at the disk, whatever its size. After the first second, its goroutine also waits 2 ms for a core on average.
func TestWaitsForACoreDoNotLowerTheWriteLimit(t *testing.T) {
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			budget, random := startBudget(t, nil, 100*megabyte), rand.New(rand.NewPCG(seed, 0))
			var mutex sync.Mutex
			starvedAt := time.Now().Add(time.Second)
			rate := measureRate(20*time.Second, budget.NewWritePacer, func(int, int) {
				duration := 100 * time.Microsecond
				if mutex.Lock(); time.Now().After(starvedAt) {
					duration += time.Duration(random.Float64() * float64(4*time.Millisecond))
				}
				mutex.Unlock()
				_ = budget.RunWrite(t.Context(), func() error { // Only the end of the test fails it.
					time.Sleep(duration)
					return nil
				})
			})
			if rate < 80*megabyte {
				t.Errorf("seed %d: the rate is %.0f bytes/s; expected at least 80 of the guard's 100 MB/s", seed, rate)
			}
		})
	}
}

func TestLimitRecoversSoonAfterStallsHaveHeldItAtItsFloor(t *testing.T) {
	const recoveryTime = 3500 * time.Millisecond
	for stallDuration := 10 * time.Second; stallDuration < time.Minute; stallDuration += 3 * time.Second {
		c := capacity{deviceClass: diskClass}
		c.restoreLimit(250 * megabyte)
		for range stallDuration / sampleDuration {
			c.addSample(deviceSample{
				elapsed: sampleDuration, byteCount: 40 * megabyte * sampleDuration.Seconds(), permitted: c.limit, stallTime: sampleDuration,
			})
		}
		for range recoveryTime / sampleDuration {
			c.addSample(deviceSample{elapsed: sampleDuration, byteCount: min(c.limit, 250*megabyte) * sampleDuration.Seconds(), permitted: c.limit})
		}
		if c.limit < 250*megabyte {
			t.Errorf("%v after stalls of %v, the limit is %.0f bytes/s; expected at least 250 MB/s", recoveryTime, stallDuration, c.limit)
		}
	}
}
