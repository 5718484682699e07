package replica

import "fmt"

// checkCatalog returns errDiverged if the digest comparison has found entries that differ although their terms do not.
func (r *Replica) checkCatalog() error {
	if r.moves.IsCatalogRefuted() {
		return fmt.Errorf("%w, or a fault has changed an entry: a majority has another catalog", errDiverged)
	}
	return nil
}
