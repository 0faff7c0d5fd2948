package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

const txnHelp = `Run reads and writes atomically, if all conditions hold. All keys must have the same {tag}.

The statements are the arguments. Without arguments they are read from standard input, where a word can be
a Go string literal ("a b\n\xff") and a line that starts with # is a comment.

  if-version KEY N    if-absent KEY    if-token KEY N
  get KEY             put KEY VALUE    delete KEY
  if-fence KEY LEASE-KEY N
  acquire KEY HOLDER TTL    release KEY N    transfer KEY N HOLDER

if-fence fails if KEY has seen a token above N, or one of another lease. LEASE-KEY may have any tag.

The text output is the transaction's version if it wrote, and then a line for each get, as in 'epochkv list'.
That version is the token of each acquired lease. An absent key has version 0.
A false condition gives exit status 3.`

// maxTransactionScriptBytes allows for a transaction whose every byte is escaped.
const maxTransactionScriptBytes = 5 * api.MaxTransactionBytes

// transactionOutput is the JSON form of a transaction's result. Records has one element for each get.
type transactionOutput struct {
	writeOutput
	Records []recordOutput `json:"records"`
}

// transactionScript is a parsed list of statements.
type transactionScript struct {
	transaction *client.Transaction
	// conditions holds the text of each condition, and operations the verb of each operation.
	conditions []string
	operations []string
}

func newTxnCommand(g *globals) *cobra.Command {
	var idempotencyKey string
	command := &cobra.Command{
		Use:   "txn [STATEMENT...]",
		Short: "Run reads and writes on keys with one {tag} atomically",
		Long:  txnHelp,
		Example: `  epochkv txn if-token '{job-7}/lease' 41 put '{job-7}/state' done
  epochkv txn <<'END'
  if-absent {job-8}/state
  put {job-8}/state "not started"
  get {job-8}/spec
  END`,
		RunE: func(command *cobra.Command, words []string) error {
			script, err := readTransactionScript(command, words)
			if err != nil {
				return err
			}
			store, err := g.newOrderedClient()
			if err != nil {
				return err
			}
			defer store.Close()
			if err := g.checkIdempotencyCluster(command, store); err != nil {
				return err
			}
			result, err := store.Commit(command.Context(), script.transaction, newIdempotencyOption(idempotencyKey))
			if errors.Is(err, client.ErrConditionFailed) && result.FailedCondition < len(script.conditions) {
				return fmt.Errorf("%w: %s", err, script.conditions[result.FailedCondition])
			} else if err != nil {
				return err
			}
			return g.printTransaction(command, script, result)
		},
	}
	addIdempotencyFlag(command, &idempotencyKey)
	return command
}

func (g *globals) printTransaction(command *cobra.Command, script *transactionScript, result client.TransactionResult) error {
	var reads []client.Record
	for index, record := range result.Records[:min(len(result.Records), len(script.operations))] {
		if script.operations[index] == "get" {
			reads = append(reads, record)
		}
	}
	jsonOutput := transactionOutput{writeOutput{result.Version, result.Epoch}, newRecordOutputs(reads)}
	return g.printWriteResult(command, jsonOutput, func(output io.Writer) {
		if len(reads) < len(script.operations) {
			fmt.Fprintf(output, "version %d\n", result.Version)
		}
		for _, record := range reads {
			fmt.Fprintln(output, formatRecord(record))
		}
	})
}

func readTransactionScript(command *cobra.Command, words []string) (*transactionScript, error) {
	script := &transactionScript{transaction: client.NewTransaction()}
	if len(words) > 0 {
		if err := script.addStatements(words); err != nil {
			return nil, newUsageError("%w", err)
		}
		return script, nil
	}
	input, err := readInput(command, maxTransactionScriptBytes)
	if err != nil {
		return nil, err
	}
	input, _, err = transform.Bytes(encoding.BOMOverride(transform.Nop), input)
	if err != nil {
		return nil, newUsageError("decoding standard input: %w", err)
	}
	text := strings.ReplaceAll(strings.ReplaceAll(string(input), "\r\n", "\n"), "\r", "\n")
	for index, line := range strings.Split(text, "\n") {
		if words, err = splitWords(line); err == nil {
			err = script.addStatements(words)
		}
		if err != nil {
			return nil, newUsageError("line %d: %w", index+1, err)
		}
	}
	if len(script.conditions)+len(script.operations) == 0 {
		return nil, newUsageError("the arguments and the standard input have no statement")
	}
	return script, nil
}

// splitWords splits line at white space, and unquotes the words that are string literals.
func splitWords(line string) (words []string, err error) {
	if line = strings.TrimSpace(line); strings.HasPrefix(line, "#") {
		return nil, nil
	}
	for line != "" {
		length := strings.IndexFunc(line, unicode.IsSpace)
		if length < 0 {
			length = len(line)
		}
		word := line[:length]
		if first, _ := utf8.DecodeRuneInString(word); strings.ContainsRune("'‘“", first) {
			// As part of the word, a quotation mark that was copied from a shell command would name another key.
			return nil, fmt.Errorf(`%.40q starts with a quotation mark that does not quote here: use "..."`, word)
		}
		if line[0] == '"' {
			literal, err := strconv.QuotedPrefix(line)
			if err != nil {
				return nil, fmt.Errorf("%.40q is not a complete string literal", line)
			}
			if !utf8.ValidString(literal) { // Unquote would replace such bytes with U+FFFD.
				return nil, fmt.Errorf(`the string literal %.40q is not UTF-8: save the script as UTF-8, or write bytes as \xNN`, literal)
			}
			word, _ = strconv.Unquote(literal) // QuotedPrefix has validated it.
			length = len(literal)
			if rest := line[length:]; rest != "" && strings.IndexFunc(rest, unicode.IsSpace) != 0 {
				return nil, fmt.Errorf("%.40q follows the string literal %.40s without a space", rest, literal)
			}
		}
		words, line = append(words, word), strings.TrimSpace(line[length:])
	}
	return words, nil
}

func (s *transactionScript) addStatements(words []string) error {
	for len(words) > 0 {
		var wordCount int
		switch words[0] {
		case "if-absent", "get", "delete":
			wordCount = 2
		case "if-version", "if-token", "put", "release":
			wordCount = 3
		case "if-fence", "acquire", "transfer":
			wordCount = 4
		default:
			const verbs = "if-version, if-absent, if-token, if-fence, get, put, delete, acquire, release or transfer"
			return fmt.Errorf("unknown statement %.40q: expected %s", words[0], verbs)
		}
		if len(words) < wordCount {
			return fmt.Errorf("%s has %d arguments, expected %d", words[0], len(words)-1, wordCount-1)
		}
		if err := s.addStatement(words[:wordCount]); err != nil {
			return err
		}
		if strings.HasPrefix(words[0], "if-") {
			s.conditions = append(s.conditions, quoteIfNeeded(strings.Join(words[:wordCount], " ")))
		} else {
			s.operations = append(s.operations, words[0])
		}
		words = words[wordCount:]
	}
	return nil
}

func (s *transactionScript) addStatement(words []string) error {
	verb, key, lastWord := words[0], words[1], words[len(words)-1]
	switch verb {
	case "get":
		s.transaction.Get(key)
	case "put":
		s.transaction.Put(key, []byte(lastWord))
	case "delete":
		s.transaction.Delete(key)
	case "if-absent":
		s.transaction.IfAbsent(key)
	case "acquire":
		ttl, err := time.ParseDuration(lastWord)
		if err != nil || validateTTL(ttl) != nil || words[2] == "" {
			return fmt.Errorf("acquire %.100q %.40q %.40q: expected a holder, and a TTL of %v to %v", key, words[2], lastWord, api.MinTTL, api.MaxTTL)
		}
		s.transaction.Acquire(key, client.LeaseOptions{Holder: words[2], TTL: ttl})
	default:
		if verb == "transfer" {
			lastWord = words[2]
		}
		number, err := strconv.ParseUint(lastWord, 10, 64)
		switch {
		case err != nil || number == 0:
			return fmt.Errorf("%s %.100q %.40q: expected a positive number", verb, key, lastWord)
		case verb == "if-fence":
			s.transaction.IfFence(key, words[2], number)
		case verb == "release":
			s.transaction.Release(key, number)
		case verb == "transfer":
			s.transaction.Transfer(key, number, words[3])
		case verb == "if-version":
			s.transaction.IfVersion(key, number)
		default:
			s.transaction.IfToken(key, number)
		}
	}
	return nil
}
