// Command graph stores a social graph as one partition per predicate, and extends and traverses it
// while one predicate moves from group 1 to group 2, and then while half of it moves back. It checks
// every answer and drops its partitions.
//
//	bulkmover dev --dir /tmp/cluster    # in another terminal
//	go run ./examples/graph
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

const (
	follows, livesIn = "follows", "lives_in"

	personCount, followCount, cityCount = 20_000, 5, 1009
	// The rate limit makes this small move last a few seconds.
	moveBytesPerSecond = 500_000
)

func main() {
	endpoints := strings.Split(cmp.Or(os.Getenv("BULKMOVER_ENDPOINTS"), "127.0.0.1:7001"), ",")
	cluster, err := client.New(endpoints, client.WithCertificates(os.Getenv("BULKMOVER_CERTS")),
		client.WithClusterID(os.Getenv("BULKMOVER_CLUSTER_ID")), client.WithUnreachableTimeout(3*time.Second))
	if err == nil {
		err = runExample(context.Background(), cluster, os.Stdout)
		cluster.Close()
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runExample(ctx context.Context, cluster *client.Client, output io.Writer) (err error) {
	g := graph{cluster: cluster, namespace: "https://example.org/" + rand.Text()[:6] + "/"}
	for _, predicate := range []string{follows, livesIn} {
		name := g.getPartition(predicate)
		if _, err := cluster.Admin().CreatePartition(ctx,
			&bulkmoverpb.CreatePartitionRequest{Name: name, Group: 1}); err != nil {
			return err
		}
		defer func() {
			_, dropError := cluster.Admin().DropPartition(ctx, &bulkmoverpb.PartitionRequest{Name: name})
			err = errors.Join(err, dropError)
		}()
	}
	if err := loadPeople(ctx, g); err != nil {
		return err
	}
	fmt.Fprintf(output, "Loaded %d people. Moving %s from group 1 to group 2.\n", personCount, g.getPartition(follows))
	visitorCount, err := traverseDuringMove(ctx, g, 0, output, func() (*bulkmoverpb.Move, error) {
		return cluster.Admin().StartMove(ctx, &bulkmoverpb.StartMoveRequest{
			Partition: g.getPartition(follows), DestinationGroup: 2, Options: &bulkmoverpb.MoveOptions{MaxRate: moveBytesPerSecond},
		})
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Splitting %s, and moving its upper half to group 1.\n", g.getPartition(follows))
	_, err = traverseDuringMove(ctx, g, visitorCount, output, func() (*bulkmoverpb.Move, error) {
		return splitPredicate(ctx, g, follows, 1)
	})
	return err
}

// splitPredicate halves a predicate between two subjects, and starts to move the upper half to group.
func splitPredicate(ctx context.Context, g graph, predicate string, group uint64) (*bulkmoverpb.Move, error) {
	admin, name := g.cluster.Admin(), g.getPartition(predicate)
	// From now on, each batch must write the edges of one subject.
	if _, err := admin.SetAtomicPrefix(ctx,
		&bulkmoverpb.SetAtomicPrefixRequest{Name: name, AtomicPrefix: &bulkmoverpb.AtomicPrefix{Delimiter: []byte{0}}}); err != nil {
		return nil, err
	}
	plan, err := admin.PlanSplit(ctx, &bulkmoverpb.PlanSplitRequest{Name: name, Metric: bulkmoverpb.PlanSplitRequest_METRIC_SIZE})
	if err != nil {
		return nil, err
	}
	if _, err := admin.SplitPartition(ctx, &bulkmoverpb.SplitPartitionRequest{Name: name, Key: plan.Key}); err != nil {
		return nil, err
	}
	return admin.StartRangeMove(ctx, &bulkmoverpb.StartMoveRequest{
		Partition: name, RangeKey: plan.Key, DestinationGroup: group, Options: &bulkmoverpb.MoveOptions{MaxRate: moveBytesPerSecond},
	})
}

// traverseDuringMove adds and checks visitors from firstVisitor on, while startMove runs and until its move has ended.
// It then checks all visitors again, and returns their number.
func traverseDuringMove(
	ctx context.Context, g graph, firstVisitor int, output io.Writer, startMove func() (*bulkmoverpb.Move, error),
) (visitorCount int, err error) {
	var move *bulkmoverpb.Move
	moveErrors := make(chan error, 1)
	go func() {
		started, err := startMove()
		if err == nil {
			move, err = g.cluster.WaitForMove(ctx, started.Id, nil)
		}
		moveErrors <- err
	}()
	for visitorCount = firstVisitor; len(moveErrors) == 0 && err == nil; visitorCount++ {
		if err = g.addEdges(ctx, follows, edge{formatVisitor(visitorCount), formatPerson(visitorCount)}); err == nil {
			err = checkVisitor(ctx, g, visitorCount)
		}
	}
	if err := errors.Join(err, <-moveErrors); err != nil {
		return 0, err
	}
	if move.Progress.State != bulkmoverpb.MoveState_MOVE_STATE_COMPLETED {
		return 0, fmt.Errorf("move %d aborted: %s", move.Id, move.Progress.AbortReason)
	}
	for visitor := range visitorCount {
		if err := checkVisitor(ctx, g, visitor); err != nil {
			return 0, err
		}
	}
	fmt.Fprintf(output, "%d edges were added and traversed during the move, and again after it. Every answer was "+
		"correct.\nThe cutover took %.0f ms.\n", visitorCount-firstVisitor, move.Progress.CutoverMs)
	return visitorCount, nil
}

func formatPerson(person int) string   { return fmt.Sprint("person-", person%personCount) }
func formatVisitor(visitor int) string { return fmt.Sprint("visitor-", visitor) }
func formatCity(person int) string     { return fmt.Sprint("city-", person%personCount%cityCount) }

// getFollowee defines the graph by a formula, so that every answer can be checked.
func getFollowee(person, index int) int { return (31*person + 977*index + 1) % personCount }

func loadPeople(ctx context.Context, g graph) error {
	var followEdges, cityEdges []edge
	for person := range personCount {
		cityEdges = append(cityEdges, edge{formatPerson(person), formatCity(person)})
		for index := range followCount {
			followEdges = append(followEdges, edge{formatPerson(person), formatPerson(getFollowee(person, index))})
		}
	}
	return errors.Join(g.addEdges(ctx, follows, followEdges...), g.addEdges(ctx, livesIn, cityEdges...))
}

// checkVisitor queries the cities of the people two steps from visitor, who follows one person.
func checkVisitor(ctx context.Context, g graph, visitor int) error {
	actual, err := g.traverse(ctx, formatVisitor(visitor), follows, follows, livesIn)
	if err != nil {
		return err
	}
	var expected []string
	for index := range followCount {
		expected = append(expected, formatCity(getFollowee(visitor, index)))
	}
	if slices.Sort(expected); !slices.Equal(actual, slices.Compact(expected)) {
		return fmt.Errorf("the traversal from %s returned %v; expected %v", formatVisitor(visitor), actual, expected)
	}
	return nil
}
