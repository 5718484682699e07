package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/internal/backup/location"
)

// A file that no manifest lists can be garbage, or belong to a manifest that is still being written or copied. Its
// modification time proves nothing, because copying tools preserve it. Prune therefore records its name in an orphan list,
// and a Prune that runs orphanLifetime later deletes the file if it is still unreferenced.
const (
	orphanLifetime = 7 * 24 * time.Hour
	// An orphan list has orphanListHeader, and then one object name on each line.
	orphanListHeader, orphanListSuffix = "bulkmover unreferenced files\n", ".txt"
)

func (p *pruner) formatOrphanDirectory() string {
	return orphansDirectory + "/" + formatPartitionKey(p.partition)
}

// putOrphanList returns the name of the new object.
func (p *pruner) putOrphanList(ctx context.Context, fileNames []string) (string, error) {
	name, content := p.formatOrphanDirectory()+"/"+newID(time.Now())+orphanListSuffix, orphanListHeader+strings.Join(fileNames, "\n")
	return name, p.target.PutObject(ctx, name, strings.NewReader(content), int64(len(content)))
}

// readLocationTime reads the location's clock from the modification time of an empty orphan list.
func (p *pruner) readLocationTime(ctx context.Context) (time.Time, error) {
	name, err := p.putOrphanList(ctx, nil)
	if err != nil {
		return time.Time{}, err
	}
	objects, err := p.target.ListObjects(ctx, path.Dir(name))
	if err = errors.Join(err, p.target.DeleteObject(ctx, name)); err != nil {
		return time.Time{}, err
	}
	index := slices.IndexFunc(objects, func(listed location.Object) bool { return listed.Name == name })
	if index < 0 {
		return time.Time{}, fmt.Errorf("the listing of %s is incomplete: it lacks the new object %s", p.target, name)
	}
	return objects[index].ModifiedAt, nil
}

// getAge returns the time since object was written, by the location's clock, which the first call reads. It returns 0 and
// false if that has failed. A dry run writes nothing, and estimates with the local clock.
func (p *pruner) getAge(ctx context.Context, object location.Object) (_ time.Duration, isKnown bool) {
	if p.options.IsDryRun {
		return time.Since(object.ModifiedAt), true
	}
	if p.locationTime.IsZero() && p.clockError == nil {
		p.locationTime, p.clockError = p.readLocationTime(ctx)
	}
	if p.clockError != nil {
		return 0, false
	}
	return p.locationTime.Sub(object.ModifiedAt), true
}

// deleteFiles deletes those of files that are unreferenced, and either released or in an expired orphan list. It records the
// other unreferenced ones.
func (p *pruner) deleteFiles(ctx context.Context, files []location.Object) error {
	files = slices.DeleteFunc(files, func(file location.Object) bool { return p.isProtected(file.Name) })
	isExpired, obsoleteLists, err := p.readOrphanLists(ctx)
	if err != nil {
		return err
	}
	var newOrphans []string
	for _, file := range files {
		isFileExpired, isRecorded := isExpired[file.Name]
		switch {
		case isFileExpired || p.released[file.Name] || p.released[path.Dir(file.Name)]:
			if err := p.deleteObject(ctx, file); err != nil {
				return err
			}
			continue
		case !isRecorded:
			newOrphans = append(newOrphans, file.Name)
		}
		p.result.UnreferencedBytes += uint64(file.SizeBytes)
	}
	if p.options.IsDryRun {
		return nil
	}
	for _, name := range obsoleteLists {
		if err := p.target.DeleteObject(ctx, name); err != nil {
			return err
		}
	}
	if len(newOrphans) > 0 {
		_, err = p.putOrphanList(ctx, newOrphans)
	}
	return err
}

// readOrphanLists returns for each recorded file whether its list has expired, and the lists to delete. A list with a file
// that is referenced again was made from incomplete information, and counts for none of its files.
func (p *pruner) readOrphanLists(ctx context.Context) (isExpired map[string]bool, obsoleteLists []string, _ error) {
	lists, err := p.target.ListObjects(ctx, p.formatOrphanDirectory())
	if err != nil {
		return nil, nil, err
	}
	isExpired = map[string]bool{}
	for _, list := range lists {
		var content bytes.Buffer
		err := readObject(ctx, p.target, list.Name, func() io.Writer {
			content.Reset()
			return &limitedWriter{&content, maxManifestBytes}
		})
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		age, isKnown := p.getAge(ctx, list)
		if !isKnown && time.Since(list.ModifiedAt) > orphanLifetime {
			p.hasUnconfirmedExpiry = true
		}
		fileNames := strings.Split(content.String(), "\n")[1:]
		isRefuted := slices.ContainsFunc(fileNames, p.isProtected)
		if isRefuted || age > orphanLifetime {
			obsoleteLists = append(obsoleteLists, list.Name)
		}
		for _, name := range fileNames {
			if !isRefuted {
				isExpired[name] = isExpired[name] || age > orphanLifetime
			}
		}
	}
	return isExpired, obsoleteLists, nil
}
