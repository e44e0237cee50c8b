# A database and its side files

## Problem

SQLite pairs a database with whichever `-wal` or `-journal` file has the right name; neither contains an id of the other.
Release 0.2.0 opened a connection to read a database. After 3,000 rows were copied over a database with a log of 200,
that connection mixed the two (480 new and 220 old rows, which passed `integrity_check`) and truncated the user's file.
A renamed database was committed without its log, and an encrypted one was replaced under its log.

## Options

| Evidence that the two belong together | Result |
|---|---|
| `integrity_check` of the pair | Passed for the mixed database. |
| The file equals the last version outside the log's pages | Says nothing when a small database is wholly in its log, and is false after any checkpoint. |
| The file equals the last version | Accepts a restored backup under a later log. |
| The file's inode | A copy keeps it, and exFAT changes it. |
| The counters in `-shm` | Recovery resets them. |
| While a log has one salt, only a checkpoint writes the file | Chosen. |

A file is paired if it has not changed since the log began, or if its pages show a checkpoint of that log. "Not changed" is the
size and time remembered with the salt. For a log that was never seen, it is a change time no later than the log's, and a page count that the first
transaction can follow. A log that is open while its file is not belongs to a renamed file. A rollback journal must agree with the file's
change counter, or with its page count if the first page is not in it.

A checkpoint is not a prefix of the log: it skips each page that has a later frame, and may be killed between two pages. The
check allows both.

In doubt nothing is opened, and the status asks the user to open the database in its application. That also happens after a `touch`, or a copy of
a crashed pair in which the database is copied last.

## What it cannot see

- A file of the same page count copied over a database whose application then writes on, all before Gannet first sees that log.
  The application has then mixed them itself.
- A file copied over a database with a hot journal, if it differs from the last version only in pages that the journal has
  ([known-B13](bugs/known-B13.md)).

## A deleted database

A log without its database holds the deletion back. Matching inodes to tell a rename from a deletion would miss a move out of the
directory and a copy followed by a deletion.
