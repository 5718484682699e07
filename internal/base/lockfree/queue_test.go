package lockfree

import (
	"iter"
	"slices"
	"sync"
	"testing"
)

func TestClosedQueueRefusesValues(t *testing.T) {
	var queue Queue[int]
	queue.Push(1)
	queue.Push(2)
	if values := slices.Collect(queue.Close()); !slices.Equal(values, []int{1, 2}) {
		t.Errorf("Close returned %v, expected [1 2]", values)
	}
	for _, values := range []iter.Seq[int]{queue.PopAll(), queue.Close(), queue.PopAll()} {
		if values := slices.Collect(values); len(values) > 0 {
			t.Errorf("a closed queue returned %v", values)
		}
	}
	if queue.Push(3) {
		t.Error("Push succeeded after Close")
	}
}

// The queue closes while the producers push.
func TestEveryAcceptedValueIsReturnedOnceAndInOrder(t *testing.T) {
	const producerCount, valuesBeforeClose = 8, 100_000
	type value struct{ producer, sequence int }
	var queue Queue[value]
	var acceptedCounts, receivedCounts [producerCount]int
	var producers sync.WaitGroup
	for producer := range producerCount {
		producers.Go(func() {
			for acceptedCounts[producer] < valuesBeforeClose && queue.Push(value{producer, acceptedCounts[producer]}) {
				acceptedCounts[producer]++
			}
		})
	}
	totalCount := 0
	receiveValues := func(values iter.Seq[value]) {
		for received := range values {
			if expected := receivedCounts[received.producer]; received.sequence != expected {
				t.Fatalf("received %+v, expected sequence %d", received, expected)
			}
			receivedCounts[received.producer]++
			totalCount++
		}
	}
	for totalCount < valuesBeforeClose {
		receiveValues(queue.PopAll())
	}
	receiveValues(queue.Close())
	producers.Wait()
	if acceptedCounts != receivedCounts {
		t.Errorf("received %v values per producer, expected %v", receivedCounts, acceptedCounts)
	}
}
