package recordsort

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/crlib/crbytes"
)

// A key is a series of columns of columnBytes. Its keyCode describes it relative to a base key that is not above it: the
// first column in which they differ. Of two keys with one base, the one with the lower code is lower, and is a base that
// gives the other the same code. So most comparisons of a merge read no key, however long a prefix the keys share.
// This is offset-value coding.
//
// From the highest bits: the complement of the column's index; the column, padded with zeros; and its length.
type keyCode uint64

const (
	columnBytes              = 5
	columnIndexShift         = 8*columnBytes + 3
	maxColumnIndex           = 1<<(64-columnIndexShift) - 2
	equalKeyCode     keyCode = 0
	endOfRunCode     keyCode = math.MaxUint64
)

// computeKeyCode takes a key that is not below base, and has sharedBytes in common with it.
func computeKeyCode(key []byte, sharedBytes int) keyCode {
	if sharedBytes == len(key) {
		return equalKeyCode
	}
	columnIndex := sharedBytes / columnBytes
	rest := key[columnIndex*columnBytes:]
	length := min(len(rest), columnBytes)
	if len(rest) < 8 {
		var padded [8]byte
		copy(padded[:], rest)
		rest = padded[:]
	}
	column := binary.BigEndian.Uint64(rest) >> (64 - 8*columnBytes)
	return keyCode(uint64(maxColumnIndex-columnIndex)<<columnIndexShift | column<<3 | uint64(length))
}

// treeNode is a cursor's index, and the code of its key.
type treeNode struct {
	code        keyCode
	cursorIndex int
}

// loserTree finds the first of several cursors with one comparison for each level; a heap needs two. It orders them by
// key, and then the latest record first.
type loserTree struct {
	cursors []*cursor
	// nodes[n] is the loser between its children 2n and 2n+1, and the base of its code is their winner. Cursor i is the leaf
	// len(cursors)+i. nodes[0] is the first cursor, and its base is the previous first key, or else the empty key.
	nodes []treeNode
}

func newLoserTree(cursors []*cursor) *loserTree {
	t := &loserTree{cursors: cursors, nodes: make([]treeNode, len(cursors))}
	t.nodes[0] = t.buildSubtree(1)
	return t
}

// buildSubtree returns the winner below position, with the empty key as its base.
func (t *loserTree) buildSubtree(position int) treeNode {
	if position >= len(t.cursors) {
		return t.newLeaf(position-len(t.cursors), nil)
	}
	winner, loser := t.compareKeys(t.buildSubtree(2*position), t.buildSubtree(2*position+1))
	t.nodes[position] = loser
	return winner
}

func (t *loserTree) newLeaf(cursorIndex int, base []byte) treeNode {
	key := t.cursors[cursorIndex].current.key
	if key == nil {
		return treeNode{endOfRunCode, cursorIndex}
	}
	return treeNode{computeKeyCode(key, crbytes.CommonPrefix(key, base)), cursorIndex}
}

// replayWinner restores the tree after the first cursor has advanced from previousKey.
func (t *loserTree) replayWinner(previousKey []byte) {
	nodes := t.nodes
	winner := t.newLeaf(nodes[0].cursorIndex, previousKey)
	for position := uint(winner.cursorIndex+len(nodes)) / 2; position > 0; position /= 2 {
		loser := nodes[position]
		if loser.code == winner.code {
			winner, nodes[position] = t.compareKeys(winner, loser)
			continue
		}
		// A branch would be mispredicted at every other level.
		swapMask := 0
		if loser.code < winner.code {
			swapMask = -1
		}
		indexBits := (winner.cursorIndex ^ loser.cursorIndex) & swapMask
		nodes[position] = treeNode{max(winner.code, loser.code), loser.cursorIndex ^ indexBits}
		winner = treeNode{min(winner.code, loser.code), winner.cursorIndex ^ indexBits}
	}
	nodes[0] = winner
}

// compareKeys orders two nodes with one base by their records. The winner becomes the loser's base.
func (t *loserTree) compareKeys(a, b treeNode) (winner, loser treeNode) {
	if a.code == endOfRunCode {
		return b, a
	} else if b.code == endOfRunCode {
		return a, b
	}
	first, second := &t.cursors[a.cursorIndex].current, &t.cursors[b.cursorIndex].current
	sharedBytes := crbytes.CommonPrefix(first.key, second.key)
	var isSwapped bool
	switch {
	case sharedBytes < min(len(first.key), len(second.key)):
		isSwapped = second.key[sharedBytes] < first.key[sharedBytes]
	case len(first.key) != len(second.key):
		isSwapped = len(second.key) < len(first.key)
	default:
		isSwapped = second.sequence > first.sequence
	}
	if isSwapped {
		return b, treeNode{computeKeyCode(first.key, sharedBytes), a.cursorIndex}
	}
	return a, treeNode{computeKeyCode(second.key, sharedBytes), b.cursorIndex}
}
