# `txn` changed quoted bytes that are not UTF-8

## Found by

An independent test of the command line, by a model.

## Symptom

In a script saved as Windows-1252, `if-absent "{job}/café"` held although the key existed.

## Cause

`strconv.Unquote` replaces an invalid byte with U+FFFD, so the condition named another key.

## Fix

Such a literal is a usage error that names the encoding.

## Test

`TestTransactionLiteralMustBeUTF8`.

## Cost

None.
