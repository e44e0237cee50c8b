// Members, invitations, and links to the user's other devices.

import { runAction, useQuery } from "./api.js";
import {
  ActionButton,
  askConfirmation,
  DirectoryField,
  Field,
  Form,
  Pager,
  Placeholder,
  QrCode,
  Row,
} from "./controls.js";
import { formatCount, formatList, formatTime } from "./format.js";
import { useState } from "./vendor/hooks.js";
import { Fragment, h } from "./vendor/preact.js";
import { isRemoved } from "./verdict.js";

const MEMBERS_PER_PAGE = 100;
const SECONDS_PER_DAY = 86400;
const CUTOFF_WARNING = "Its work that has not reached this device yet will be excluded.";
const ENDING_INVITATIONS = "These open invitations stop working";
const ROLES = ["reader", "writer", "admin"];
const ROLE_LABELS = ["Reader: sees the files", "Writer: changes files", "Admin: changes files and members"];

/** @param {ScreenProperties} properties */
export function Members({ repository, route }) {
  const parameters = { repository: repository.repository_id };
  const { value, error } = useQuery("members", parameters, repository.revision);
  const [invitation, setInvitation] = useState(/** @type {Invitation | null} */ (null));
  if (!value) return h(Placeholder, { error });
  const roles = isRemoved(repository) ? [] : ROLES.slice(0, ROLES.indexOf(repository.role ?? "") + 1);
  const hasRecoveryKey = value.members.some((member) => member.is_recovery_key && !member.is_removed);
  const offset = Number(route.get("offset"));
  return h(
    Fragment,
    null,
    h(
      "section",
      null,
      h("h2", null, "Members"),
      h(
        "ul",
        null,
        value.members
          .slice(offset, offset + MEMBERS_PER_PAGE)
          .map((member) => h(MemberRow, { key: member.key, repository, member, hasRecoveryKey })),
      ),
      h(Pager, { route, list: { entry_count: value.members.length, page_length: MEMBERS_PER_PAGE } }),
    ),
    roles.length > 0 &&
      h(
        "section",
        null,
        h("h2", null, "Invite someone"),
        h(
          Form,
          {
            label: "Create an invitation",
            task: (fields) => runAction("invite", { ...parameters, ...fields }).then(setInvitation),
          },
          h(Field, { label: "Their name", name: "name" }),
          h(
            "label",
            null,
            "Role",
            h(
              "select",
              { name: "role" },
              roles.map((role, index) =>
                h("option", { value: role, defaultSelected: role === "writer" }, ROLE_LABELS[index]),
              ),
            ),
          ),
        ),
        invitation && h(InvitationCard, { invitation }),
      ),
    value.invitations.length > 0 &&
      h(
        "section",
        null,
        h("h2", null, "Open invitations"),
        h(
          "ul",
          null,
          value.invitations.map(({ key, name, role, expires_at, is_revoked }) =>
            h(
              Row,
              {
                key,
                title: name || "Unnamed",
                detail: is_revoked
                  ? "revoked here · its link works until this device has synced"
                  : `${role} · until ${formatTime(expires_at)}`,
              },
              !is_revoked &&
                h(ActionButton, {
                  label: "Revoke",
                  subject: name,
                  question: "Revoke this invitation? Its link stops working once this device has synced.",
                  task: () => runAction("revoke-invitation", { ...parameters, key }).then(() => setInvitation(null)),
                }),
            ),
          ),
        ),
      ),
  );
}

/** @param {{status: DeviceStatus}} properties */
export function LinkDevice({ status }) {
  const [invitation, setInvitation] = useState(/** @type {Invitation | null} */ (null));
  return h(
    "section",
    null,
    h("h1", null, "Link another device"),
    h(
      "p",
      null,
      "A device of your own gets all your repositories with your roles, and also later ones on a relay that it already uses. To invite another person, open a repository's Members.",
    ),
    h(Form, { label: "Create a link", task: () => runAction("invite", { is_link: true }).then(setInvitation) }),
    invitation && h(InvitationCard, { invitation }),
    h("small", null, `This device's public key: ${status.device_key}`),
  );
}

/** @param {{repository: Repository, member: Member, hasRecoveryKey: boolean}} properties */
function MemberRow({ repository, member, hasRecoveryKey }) {
  const { key, role } = member;
  const name = member.device_name ? `${member.name} (${member.device_name})` : member.name;
  const parameters = { repository: repository.repository_id, key };
  const [usesRecoveryKey, setUsesRecoveryKey] = useState(false);
  const isRemovable = !isRemoved(repository) && !member.is_removed && !member.is_recovery_key && !member.is_this_device;
  const canManage = repository.role === "admin" && isRemovable && !member.is_protected;
  return h(
    Fragment,
    null,
    h(
      Row,
      { title: member.is_this_device ? `${name} (this device)` : name, detail: describeMember(repository, member) },
      (canManage || (isRemovable && member.is_removable && !member.is_protected)) && [
        ROLES.filter((other) => canManage && other !== role).map((other) =>
          h(ActionButton, {
            key: other,
            label: `Make ${other}`,
            subject: name,
            task: () => changeRole(name, { ...parameters, role: other }, ROLES.indexOf(other) < ROLES.indexOf(role)),
          }),
        ),
        h(ActionButton, {
          label: "Remove everywhere",
          subject: name,
          task: () => removeMember(name, { ...parameters, everywhere: true }),
        }),
        h(ActionButton, {
          label: "Remove from this repository",
          subject: name,
          task: () => removeMember(name, parameters),
        }),
      ],
      isRemovable &&
        hasRecoveryKey &&
        (role === "admin" || !canManage) &&
        h(ActionButton, {
          label: "Remove with the recovery key",
          subject: name,
          task: async () => setUsesRecoveryKey(!usesRecoveryKey),
        }),
    ),
    isRemovable &&
      usesRecoveryKey &&
      h(
        "li",
        null,
        h(
          Form,
          {
            label: "Use the recovery key",
            task: (fields) => removeMember(name, { ...parameters, ...fields, everywhere: true }),
          },
          h(DirectoryField, { label: "Directory of the recovery key", name: "recovery_directory", start: "" }),
        ),
      ),
  );
}

/** @param {Repository} repository @param {Member} member */
function describeMember(repository, member) {
  const { key, role, is_removed, is_removal_unshared, is_this_device, joined_at, active_at } = member;
  const removal = is_removal_unshared ? "removed here · it keeps its access until this device has synced" : "removed";
  const inactivity =
    member.was_given && !is_removed
      ? "not known to have this repository, which it gets only if it already uses its relay"
      : "no known activity";
  return [
    is_removed ? removal : is_this_device && isRemoved(repository) ? "removed, as the relay reports" : role,
    joined_at !== null && `joined ${formatTime(joined_at)}`,
    !is_this_device &&
      (active_at === null ? inactivity : `last active ${formatTime(active_at)}, or up to 7 days later`),
    key.slice(0, 12),
  ]
    .filter(Boolean)
    .join(" · ");
}

/**
 * Asks for a confirmation that names the whole effect, and changes the role.
 * @param {string} name @param {CallParameters} parameters @param {boolean} isLowering
 */
async function changeRole(name, parameters, isLowering) {
  const plan = await runAction("set-role", { ...parameters, dry_run: true });
  const question = [
    `Change the role of ${name} to ${parameters.role}?`,
    isLowering ? ` ${CUTOFF_WARNING}` : "",
    formatList("That also lowers the devices that it linked", plan.lowered_devices),
    formatList("The devices that it linked keep their lower roles", plan.unraised_devices),
    formatList(ENDING_INVITATIONS, plan.invitations),
  ];
  if (await askConfirmation(question.join(""), `Make ${parameters.role}`)) await runAction("set-role", parameters);
}

/**
 * Asks for a confirmation that names the whole effect, and removes the device.
 * @param {string} name @param {CallParameters} parameters
 */
async function removeMember(name, parameters) {
  const plan = await runAction("remove-member", { ...parameters, dry_run: true });
  if (plan.repositories.length === 0) throw new Error(`Cannot remove ${name} from ${plan.skipped.join(", ")}.`);
  const question = [
    `Remove ${name} from ${plan.repositories.join(", ")}?`,
    ...plan.linked_devices.map(
      (device) => ` That also removes the linked device ${device.name} from ${device.repositories.join(", ")}.`,
    ),
    ` It keeps the files that it has, and gets nothing new from there once this device has synced. ${CUTOFF_WARNING}`,
    parameters.everywhere
      ? ""
      : " It stays in its other repositories, but a linked device that sees this removal gives it no later ones.",
    formatList("It stays in", plan.skipped),
    ...plan.remaining.map((device) => ` ${device.name} stays a member of ${device.repositories.join(", ")}.`),
    formatList(ENDING_INVITATIONS, plan.invitations),
    formatList("Members stop using the relays that it announced", plan.relays),
  ];
  if (!(await askConfirmation(question.join(""), "Remove"))) return;
  const { skipped } = await runAction("remove-member", parameters);
  return `The removal of ${name} takes effect once this device has synced.${formatList("It stays in", skipped)}`;
}

/** @param {{invitation: Invitation}} properties */
function InvitationCard({ invitation: { link, modules, lifetime_seconds } }) {
  return h(
    Fragment,
    null,
    h(
      "p",
      { role: "status" },
      `Send this link privately. It admits one device within ${formatCount(Math.round(lifetime_seconds / SECONDS_PER_DAY), "day")}, once this device has synced. There, choose “Join with an invitation”.`,
    ),
    h(Field, {
      label: "Invitation link",
      name: "link",
      readOnly: true,
      value: link,
      onFocus: (event) => event.currentTarget.select(),
    }),
    h(
      "div",
      null,
      h(ActionButton, {
        label: "Copy the link",
        task: () => navigator.clipboard.writeText(link).then(() => "Copied."),
      }),
    ),
    h(QrCode, { modules }),
  );
}
