package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"

	"syncset/internal/core/protocol"
)

const maxConcurrency = 256

const eraseLineSequence = "\r\x1b[K"

// ImportOptions configures Import.
type ImportOptions struct {
	Options
	Fields Fields
	// KeepsExisting and ReplacesExisting are for input from another history, whose versions cannot be compared with
	// the stored ones. With either, a line keeps its version, and is stored over a tombstone. With KeepsExisting, a
	// salvaged line replaces only a tombstone that precedes it.
	KeepsExisting, ReplacesExisting bool
	// PrefersHigherVersion resolves the conflicts of salvaged and restored lines by their versions, if clients have set both.
	// A plain line then counts as superseded by any tombstone or higher version.
	PrefersHigherVersion bool
	// IncludesUnconfirmed merges the salvaged lines that may never have been acknowledged, like any other.
	IncludesUnconfirmed bool
	// Concurrency is the number of requests in flight.
	Concurrency int
	// InputSize is the input's size in bytes for the progress bar, or zero if it is unknown.
	InputSize int64
	// OnRejected is called for each line that is not imported, one call at a time.
	OnRejected func(lineNumber int, reason error)
	// OnUnlisted, if set, is called for each stored document to which an ErrPurgedDeletions refers. routing can be empty.
	OnUnlisted func(id, routing string)
}

// ImportResult counts the non-blank lines of an import by outcome.
type ImportResult struct {
	Imported int `json:"imported"`
	// Unchanged documents were already stored with the same content.
	Unchanged int `json:"unchanged"`
	// Superseded documents were already stored with a higher version, or were overwritten in their own history.
	Superseded int `json:"superseded"`
	Rejected   int `json:"rejected"`
	// Kept documents already existed in an import with KeepsExisting, or by a user who may not read them.
	Kept int `json:"kept,omitempty"`
	// Deleted documents have no line. They came from an older copy, and the salvaged copy has removed them.
	Deleted int `json:"deleted,omitempty"`
}

type importer struct {
	*session
	options ImportOptions
	mutex   sync.Mutex
	result  ImportResult
	// requestSize is shared by the workers, because they share the link.
	requestSize requestSizeLimit
	// changeOrder belongs to dispatchLines. mutex guards unappliedChanges.
	changeOrder      changeOrder
	unappliedChanges []unappliedChange
	// purgeChecks belongs to dispatchLines. It has a record for each result of recordmerge.NewPurgeCheck.
	purgeChecks map[protocol.Origin]record
	// salvagedKeys belongs to dispatchLines too.
	salvagedKeys salvagedKeys
	// lacksWriteRole is set once a write was refused that the role create may allow in another form.
	lacksWriteRole atomic.Bool
	// restoredTerms maps the name of an index to the result of fetchRestoredTerm, which few imports need.
	restoredTerms sync.Map
}

// Import stores the documents of input. Every write sets its version, so repeating an import changes
// nothing. Rejected lines are counted and are not an error; after an error, the result is partial.
func Import(ctx context.Context, options ImportOptions, input io.Reader) (ImportResult, error) {
	if options.Concurrency < 1 || options.Concurrency > maxConcurrency {
		return ImportResult{}, fmt.Errorf("--concurrency is %d, expected 1 to %d", options.Concurrency, maxConcurrency)
	}
	opened, err := openSession(ctx, options.Options)
	if err != nil {
		return ImportResult{}, err
	}
	defer opened.client.Close()
	m := &importer{session: opened, options: options, changeOrder: changeOrder{}, purgeChecks: map[protocol.Origin]record{}}
	m.requestSize.timeout = cmp.Or(options.Client.Timeout, attemptTimeout)
	bar := newProgressBar(options.Progress, options.InputSize, progressbar.OptionShowBytes(true))
	defer bar.Close()

	workers, workerContext := errgroup.WithContext(ctx)
	queues := make([]chan []record, options.Concurrency)
	for i := range queues {
		queues[i] = make(chan []record)
		workers.Go(func() error {
			for batch := range queues[i] {
				if err := m.writeBatch(workerContext, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	progressReader := progressbar.NewReader(input, bar)
	readError := m.dispatchLines(workerContext, &progressReader, queues)
	for _, queue := range queues {
		close(queue)
	}
	if err := workers.Wait(); err != nil {
		return m.result, err
	}
	m.classifyUnappliedChanges()
	if readError != nil {
		return m.result, readError
	}
	err = m.sendPurgeChecks(ctx)
	return m.result, err
}

// dispatchLines passes each line that is to be sent to one of queues.
func (m *importer) dispatchLines(ctx context.Context, input io.Reader, queues []chan []record) error {
	lines, err := newLineReader(input)
	if err != nil {
		return fmt.Errorf("read input: %w", err)
	}
	batches := newBatchDispatcher(ctx, queues)
	defer batches.sendBatches()
	var previous record
	for isFirstLine := true; ctx.Err() == nil; isFirstLine = false {
		line, err := lines.readLine()
		if err != nil && !errors.Is(err, errLineTooLong) {
			if errors.Is(err, io.EOF) {
				break
			}
			return fmt.Errorf("read line %d: %w", lines.lineNumber, err)
		}
		if err == nil && isFirstLine {
			if err := m.options.Fields.checkLayout(line, lines); err != nil {
				return fmt.Errorf("nothing was imported: line %d: %w", lines.lineNumber, err)
			}
		}
		var parsed record
		if err == nil {
			parsed, err = m.options.Fields.parseLine(line)
		}
		if errors.Is(err, errBulkFormat) { // The following lines would lose their ids and routing values.
			return fmt.Errorf("line %d: %w", lines.lineNumber, err)
		}
		if err == nil && parsed.kind == kindChange && m.options.KeepsExisting {
			return fmt.Errorf("line %d is from `syncset changes`, of which --keep-existing would store each key's oldest change; "+
				"import the file into an empty index without that flag, and then import that index's export with it", lines.lineNumber)
		}
		if parsed.lineNumber = lines.lineNumber; err == nil {
			m.salvagedKeys.addLine(&parsed)
			err = m.prepareRecord(&parsed, &previous)
		}
		if errors.Is(err, errChangeOvertaken) {
			m.deferChange(&parsed)
			continue
		} else if err != nil {
			m.rejectLine(parsed.lineNumber, err)
			continue
		}
		m.addPurgeCheck(parsed)
		previous = parsed
		batches.addRecord(parsed, len(line))
	}
	return context.Cause(ctx)
}

// prepareRecord chooses how r is written, or returns why it is rejected without a request. previous is the last accepted record.
func (m *importer) prepareRecord(r, previous *record) error {
	isForced := m.options.KeepsExisting || m.options.ReplacesExisting
	switch {
	case isForced && r.kind == kindSalvaged && previous.kind == kindSalvaged && r.getKey() == previous.getKey():
		// `syncset salvage` writes consecutive lines for a key that two histories changed. No option chooses between them.
		return fmt.Errorf("id %q has a conflicting write on line %d; import the line that you prefer without the other, with --replace-existing", r.id, previous.lineNumber)
	case isForced:
		r.isMerge = m.options.KeepsExisting && r.kind == kindSalvaged
	case r.isUnconfirmed && !m.options.IncludesUnconfirmed:
		return fmt.Errorf("id %q has a write that may never have been acknowledged, or may have been deleted since; "+
			"to store it unless the index has a later write, import this line with --include-unconfirmed", r.id)
	case r.kind == kindChange:
		return m.changeOrder.checkLine(r)
	default:
		r.isMerge = r.kind == kindSalvaged || r.kind == kindRestored
	}
	return nil
}

func (m *importer) rejectLine(lineNumber int, reason error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.result.Rejected++
	if terminal := m.options.Progress; terminal != nil {
		fmt.Fprint(terminal, eraseLineSequence) // The bar's Clear is not safe for concurrent use.
	}
	m.options.OnRejected(lineNumber, reason)
}

// incrementCounter takes a field of m.result.
func (m *importer) incrementCounter(counter *int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*counter++
}
