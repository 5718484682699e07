package partition

// One MayHaveChanged reads about maxCheckedChangeBytes of change records at most, and yields after each checkStepBytes.
const maxCheckedChangeBytes, checkStepBytes = 16 << 20, 128 << 10

// MayHaveChanged returns false only if no log entry of the store after sinceIndex has written one of keys. A write counts
// even if it has restored an earlier value.
func (v *View) MayHaveChanged(keys [][]byte, sinceIndex uint64, yield func()) (hasChanged bool, _ error) {
	if sinceIndex == v.state.AppliedIndex {
		return false, nil
	}
	if sinceIndex > v.state.AppliedIndex || sinceIndex < v.state.ChangeIndexFloor {
		return true, nil
	}
	isRequested := make(map[string]bool, len(keys))
	for _, key := range keys {
		isRequested[string(key)] = true
	}
	byteCount := 0
	err := v.scanBounds(newChangeBounds(sinceIndex, v.state.AppliedIndex), nil, func(storedKey, value []byte) (bool, error) {
		record, err := decodeChangeRecord(storedKey, value)
		if err == nil {
			err = record.visitKeys(func(key []byte, _ int) { hasChanged = hasChanged || isRequested[string(key)] })
		}
		previousStep := byteCount / checkStepBytes
		if byteCount += len(storedKey) + len(value); byteCount/checkStepBytes > previousStep {
			yield()
		}
		hasChanged = hasChanged || byteCount > maxCheckedChangeBytes
		return !hasChanged, err
	})
	return hasChanged, err
}
