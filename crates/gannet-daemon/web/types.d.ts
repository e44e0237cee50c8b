// The documents that the daemon sends. Times are Unix seconds, and sizes are bytes.

type Verdict = "safe" | "pending" | "needs_attention";
type CallParameters = Record<string, string | number | boolean>;
type Children = import("preact").ComponentChildren;
interface Problem {
  kind: string;
  verdict: Verdict;
  title: string;
  detail: string | null;
  operation_count: number;
  file_count: number;
  byte_count: number;
  files: { path: string; detail: string | null }[];
}
interface Notice {
  kind: string;
  message: string;
  operation_id?: string;
  path?: string;
}
interface Connection {
  key: string;
  is_operations_only: boolean;
  name: string;
  is_relay: boolean;
  is_connected: boolean;
  error: string | null;
  refusal: string | null;
  synced_at: number | null;
}
interface Repository {
  blocks_not_held: number;
  files_not_selected: number;
  files_pending: number;
  files_on_hold: number;
  has_only_unreserved_uploads: boolean;
  repository_id: string;
  name: string;
  working_directory: string | null;
  verdict: Verdict;
  role: string | null;
  revision: string;
  problems: Problem[];
  notices: Notice[];
  connections: Connection[];
  held_deletion_id: string | null;
  excluding_keys: string[];
}
interface Transfer {
  done_bytes: number;
  remaining_bytes: number;
  bytes_per_second: number;
  remaining_seconds: number | null;
}
interface DeviceStatus {
  device_key: string;
  version: string;
  upload: Transfer;
  download: Transfer;
  last_upload_rate: number;
  is_exchanging: boolean;
  jobs: { label: string; done_bytes: number; total_bytes: number }[];
  bytes_today: number;
  traffic: {
    key: string;
    bytes_today: number;
    is_over_budget: boolean;
    is_in_reserve: boolean;
    remaining_bytes: number | null;
    reserve_bytes: number;
  }[];
  repositories: Repository[];
}
interface ScreenProperties {
  repository: Repository;
  route: URLSearchParams;
}
interface Paged {
  entry_count: number;
  page_length: number;
}
interface ListedFile {
  path: string;
  size: number;
  author: string;
  modified: number;
  is_here: boolean;
  is_with_author?: boolean;
  author_device?: string;
  is_unasked?: boolean;
  state: "complete" | "not_selected" | "waiting";
  checkout_problem: string | null;
  is_uncommitted: boolean;
  may_have_preview: boolean;
  holders: { name: string; is_relay: boolean }[];
}
interface Listing extends Paged {
  directories: { path: string; file_count: number; not_selected_count: number; size: number }[];
  files: ListedFile[];
}
interface QueuedFile {
  path: string;
  direction: "upload" | "download";
  remaining_bytes: number;
  end_bytes: number;
  class: number;
  is_on_hold: boolean;
  is_requested: boolean;
  exceeds_budget: boolean;
}
interface TransferTotal {
  file_count: number;
  byte_count: number;
}
interface TransferQueue extends TransferTotal {
  files: QueuedFile[];
}
interface Eviction {
  file_count: number;
  freed_bytes: number;
  trust_relay: boolean;
  relay_only_count: number;
  blocked_count: number;
  blocked_files: { path: string; reason: string }[];
}
interface Operation {
  id: string;
  author: string;
  time: number;
  message: string;
  is_revoked: boolean;
  changes: {
    path: string;
    size: number | null;
    has_rows: boolean;
    is_concurrent: boolean;
    is_erased: boolean;
    replaces_merge: boolean;
  }[];
  change_count: number;
  deleted_count: number;
  deleted_path: string;
  is_path_absent: boolean;
}
interface Version {
  path: string;
  author: string;
  modified: number;
  size: number;
  part_count: number;
  state: ListedFile["state"];
  dropped: { author: string; line_count: number | null; names: string[] }[];
  is_image: boolean;
  is_truncated: boolean;
  rows: { is_changed: boolean; left: [number, string] | null; right: [number, string] | null }[] | null;
}
interface RowConflict {
  id: string;
  kind: "cell" | "ambiguous" | "deleted_row" | "replaced_row" | "equal_rows" | "possible_reference";
  table: string;
  row: string;
  column: string | null;
  alternatives: { author: string; description: string }[];
}
interface RowDifference {
  inserted_count: number;
  updated_count: number;
  deleted_count: number;
  rows: {
    table: string;
    row: string;
    change: "inserted" | "updated" | "deleted";
    cells: { column: string; old: string | null; new: string | null }[];
  }[];
}
interface Member {
  key: string;
  name: string;
  role: string;
  is_removed: boolean;
  is_protected: boolean;
  is_removable: boolean;
  is_this_device: boolean;
  is_recovery_key: boolean;
  is_removal_unshared: boolean;
  device_name: string;
  joined_at: number | null;
  active_at: number | null;
  was_given: boolean;
}
interface DeviceLocation {
  name: string;
  repositories: string[];
}
interface Invitation {
  link: string;
  modules: number[];
  lifetime_seconds: number;
}
interface Remote {
  name: string;
  operations_only: boolean;
  upload_limit: number | null;
  download_limit: number | null;
  daily_budget: number | null;
}

/** The result of each GET. */
interface Queries {
  "status.json": Omit<DeviceStatus, "repositories"> & { repositories: Repository[] | null };
  "changed-rows": RowDifference | null;
  conflict: { versions: Version[]; digest: string; row_conflicts: RowConflict[] };
  conflicts: Paged & { conflicts: { path: string; part_count: number; authors: string[]; was_deleted: boolean }[] };
  contents: { size: number; directories: { path: string; size: number; file_count: number }[] };
  deleted: Paged & { entries: { path: string; is_directory: boolean; is_absent: boolean; file_count: number }[] };
  departure: { has_other_member: boolean; has_other_admin: boolean; absent_count: number };
  directories: { parent: string | null; children: { name: string; path: string }[] };
  files: Listing;
  gateway: {
    endpoints: { url: string }[];
    clients: {
      name: string;
      read_only: boolean;
      time: number;
      repositories: string[];
      notices: { time: number; text: string }[];
    }[];
  };
  history: Paged & { operations: Operation[] };
  members: {
    members: Member[];
    invitations: { key: string; name: string; role: string; expires_at: number; is_revoked: boolean }[];
  };
  remotes: Remote[];
  tags: { id: string; name: string; author: string; time: number }[];
  transferred: {
    start_time: number | null;
    upload: TransferTotal;
    download: TransferTotal;
    files: { path: string; direction: QueuedFile["direction"]; size: number; time: number }[];
  };
  setup: { member_name: string; device_name: string; directory: string | null; relays: string[] };
  transfers: Paged & {
    rules: { pattern: string; priority: "first" | "normal" | "last" | "hold" }[];
    upload: TransferQueue;
    download: TransferQueue;
  };
}

/** The result of each POST. */
interface Actions {
  "acknowledge-members": null;
  "add-remote": null;
  "approve-purges": null;
  "choose-content": null;
  "confirm-deletion": null;
  create: { repository_id: string };
  "dismiss-excluded-work": null;
  "dismiss-notices": null;
  evict: Eviction;
  export: TransferTotal;
  fetch: { is_requested: boolean };
  "fetch-previews": { present_count: number };
  invite: Invitation;
  join: { repository_count: number; repository_ids: string[]; member_name: string | null };
  "keep-excluded-work": string[] | null;
  leave: null;
  "pair-client": {
    user: string;
    password: string;
    addresses: { url: string; link: string; modules: number[]; fingerprint: string | null }[];
  };
  pause: null;
  pin: null;
  recover: Actions["join"];
  "recreate-directory": null;
  relocate: null;
  "remove-client": null;
  "remove-member": {
    repositories: string[];
    skipped: string[];
    linked_devices: DeviceLocation[];
    remaining: DeviceLocation[];
    invitations: string[];
    relays: string[];
  };
  "remove-remote": null;
  resolve: RowConflict[] | null;
  restore: { file_count: number; remarks: string[]; remark_count: number; earlier_count: number };
  "revoke-invitation": null;
  "set-gateway": null;
  "set-limits": null;
  "set-priority": null;
  tag: null;
  "set-role": { lowered_devices: string[]; unraised_devices: string[]; invitations: string[] };
  sync: null;
}

interface ScriptPolicy {
  createScriptURL(url: string): string;
}
interface Window {
  trustedTypes?: { createPolicy(name: string, rules: ScriptPolicy): ScriptPolicy };
}
