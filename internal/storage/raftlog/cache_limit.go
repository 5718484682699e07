package raftlog

// SetCacheLimit replaces the default bound on the cached entries. It must be called before the first Append.
func (l *Log) SetCacheLimit(byteCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments.limits.cacheBytes = byteCount
}
