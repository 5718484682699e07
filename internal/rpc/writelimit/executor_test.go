package writelimit

import (
	"sync"
	"testing"
	"testing/synctest"
)

func TestExecutorKeepsEachCallersOrderWithoutBlockingIt(t *testing.T) {
	const callerCount, taskCount = 8, 5000
	for _, isBusy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var executor serialExecutor
			resumed := make(chan struct{})
			if isBusy {
				go executor.submitTask(func() { <-resumed })
				synctest.Wait()
			}
			var callers sync.WaitGroup
			orderedCount, runCounts := 0, map[int]int{}
			for caller := range callerCount {
				callers.Go(func() {
					for index := range taskCount {
						executor.submitTask(func() {
							if runCounts[caller] == index {
								orderedCount++
							}
							runCounts[caller]++
						})
					}
				})
			}
			callers.Wait()
			close(resumed)
			synctest.Wait()
			if orderedCount != callerCount*taskCount {
				t.Errorf("with isBusy %t, %d tasks ran in order; expected %d",
					isBusy, orderedCount, callerCount*taskCount)
			}
		})
	}
}
