package repository

import "time"

const (
	// MaxCheckpointInterval is the longest time between the checkpoints of a run.
	MaxCheckpointInterval = time.Minute
	// checkpointLifetime is how long after its latest write a checkpoint always protects its files.
	checkpointLifetime = 24 * time.Hour
)
