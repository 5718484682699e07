package clusterpb

// ListConditions returns every condition of w. The caller must not modify the result.
func (w *Write) ListConditions() []*Write_Condition {
	if w.GetCondition() == nil {
		return w.GetBatchConditions()
	}
	return append([]*Write_Condition{w.Condition}, w.BatchConditions...)
}

// ListKeys returns the keys of the conditions of w, and then those of its mutations.
func (w *Write) ListKeys() [][]byte {
	conditions := w.ListConditions()
	keys := make([][]byte, 0, len(conditions)+len(w.GetMutations()))
	for _, condition := range conditions {
		keys = append(keys, condition.GetKey())
	}
	for _, mutation := range w.GetMutations() {
		keys = append(keys, mutation.GetKey())
	}
	return keys
}
