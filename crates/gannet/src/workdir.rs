//! Working directories, and the calls on a repository's files. `docs/files.md` describes their behavior.

pub use gannet_workdir::{
    Alternative, BlockedFile, CellChange, ChangeKind, CheckoutReport, CommitOptions, CommitReport,
    ComparedFile, ConflictDetails, ConflictKind, Difference, EvictOptions, EvictReport, FeedMode,
    FileManager, FileProgress, FileState, HeldDeletion, IGNORE_FILE_NAME, LOCAL_IGNORE_FILE_NAME,
    LastDeletion, LostBasePolicy, MAX_MERGED_BYTES, MERGE_FILE_NAME, MergeChoices, MergeError,
    Notice, PendingFiles, Priorities, PriorityRule, ProgressCallback, RecordCursor, RestoreReport,
    RowChange, RowChangeKind, RowConflict, Scope, Selection, SelectionRule, SideFile,
    SideFileProblem, SkipReason, SkippedPath, ToolFiles, UncommittedChange, UncommittedChanges,
    Workdir, WorkdirError, declare_foreign_sqlite, has_rows, is_database_size, resolve_directory,
    split_side_file_path,
};
