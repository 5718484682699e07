package partition

// WithholdCache lowers the capacity of the block cache by byteCount until release is called.
func (e *Engine) WithholdCache(byteCount int64) (release func()) {
	return e.blockCache.Reserve(int(byteCount))
}
