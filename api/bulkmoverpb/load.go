package bulkmoverpb

import "time"

// LoadInterval is the period that a Load describes.
const LoadInterval = 2 * time.Second
