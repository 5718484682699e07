package messagepb

const (
	// FenceBytes is the size of a partition's fence.
	FenceBytes = 16
	// NonceBytes is the size of a WriteID's nonce.
	NonceBytes = 16
	// DecodedElementBytes approximates the memory of a decoded mutation, key or call beyond its content.
	DecodedElementBytes = 128
)
