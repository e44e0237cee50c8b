// Keeps files in Hypercore logs: one per repository and side. libraries.py describes the commands.
// A block holds a whole version of a file, or one part of a large one. That takes fewer round trips than Hyperdrive's tree.
const { createHash } = require("node:crypto");
const { once } = require("node:events");
const fs = require("node:fs");
const net = require("node:net");
const path = require("node:path");
const readline = require("node:readline");
const Corestore = require("corestore");
const { keyPair } = require("hypercore-crypto");

const MAX_PART_BYTES = 512 * 1024;
const READ_BATCH_COUNT = 128;
const [FIRST_PART, LATER_PART, DELETION] = [0, 1, 2];

const [storageDirectory, role, repositoryCount] = process.argv.slice(2);
const store = new Corestore(storageDirectory, { active: role === "client" });
const repositories = [];

// Both sides derive both key pairs, which stands for an earlier exchange of public keys.
async function openLog(index, author) {
  const keys = keyPair(createHash("sha256").update(`${index}/${author}`).digest());
  const manifest = { signers: [{ publicKey: keys.publicKey }] };
  const log = store.get(author === role ? { manifest, keyPair: keys } : { manifest });
  await log.ready();
  return log;
}

function encodeBlocks(name, content) {
  const encodeBlock = (kind, part) => Buffer.concat([Buffer.of(kind, name.length), name, part]);
  if (content === null) return [encodeBlock(DELETION, Buffer.alloc(0))];
  const blocks = [encodeBlock(FIRST_PART, content.subarray(0, MAX_PART_BYTES))];
  for (let offset = MAX_PART_BYTES; offset < content.length; offset += MAX_PART_BYTES) {
    blocks.push(encodeBlock(LATER_PART, content.subarray(offset, offset + MAX_PART_BYTES)));
  }
  return blocks;
}

// Writes the last version of each file in the blocks of `log` from `startIndex` on.
async function writeFiles(log, startIndex, directory) {
  const partsByName = new Map();
  for (let index = startIndex; index < log.length; index += READ_BATCH_COUNT) {
    const length = Math.min(READ_BATCH_COUNT, log.length - index);
    for (const block of await Promise.all(Array.from({ length }, (_, offset) => log.get(index + offset)))) {
      const name = block.toString("utf8", 2, 2 + block[1]);
      if (block[0] !== LATER_PART) partsByName.set(name, block[0] === DELETION ? null : []);
      partsByName.get(name)?.push(block.subarray(2 + block[1]));
    }
  }
  const createdDirectories = new Set();
  for (const [name, parts] of partsByName) {
    const file = path.join(directory, name);
    if (parts === null) {
      fs.rmSync(file, { force: true });
      continue;
    }
    if (!createdDirectories.has(path.dirname(file))) fs.mkdirSync(path.dirname(file), { recursive: true });
    createdDirectories.add(path.dirname(file));
    const descriptor = fs.openSync(file, "w");
    for (const part of parts) fs.writeFileSync(descriptor, part);
    fs.closeSync(descriptor);
  }
}

function replicateLogs(socket, isInitiator) {
  const stream = store.replicate(isInitiator);
  for (const [one, other] of [[socket, stream], [stream, socket]]) {
    one.on("error", () => other.destroy()).on("close", () => other.destroy());
    one.pipe(other);
  }
}

async function fetchLog(log, directory) {
  const startIndex = log.contiguousLength;
  await log.update({ wait: true });
  if (log.contiguousLength < log.length) await log.download({ start: startIndex, end: log.length }).done();
  if (directory) await writeFiles(log, startIndex, directory);
}

async function waitForUpload(log) {
  while (log.remoteContiguousLength < log.length) await once(log, "remote-contiguous-length");
}

const commands = {
  async commit(index, changesPath) {
    const input = fs.readFileSync(changesPath);
    const blocks = [];
    for (let offset = 0; offset < input.length; ) {
      const contentLength = input.readInt32LE(offset + 4);
      const contentOffset = offset + 8 + input.readUInt32LE(offset);
      const name = input.subarray(offset + 8, contentOffset);
      offset = contentOffset + Math.max(contentLength, 0);
      blocks.push(...encodeBlocks(name, contentLength < 0 ? null : input.subarray(contentOffset, offset)));
    }
    for (let start = 0; start < blocks.length; start += READ_BATCH_COUNT) {
      await repositories[index][role].append(blocks.slice(start, start + READ_BATCH_COUNT));
    }
  },
  async listen(port) {
    const server = net.createServer({ noDelay: true }, (socket) => replicateLogs(socket, false));
    await once(server.listen(Number(port)), "listening");
  },
  async sync(host, port, directory) {
    const socket = net.connect({ host, port: Number(port), noDelay: true });
    replicateLogs(socket, true);
    await Promise.all(
      repositories.flatMap(({ server, client }, index) => [
        fetchLog(server, directory && path.join(directory, String(index))),
        waitForUpload(client),
      ]),
    );
    socket.destroy();
  },
  // In every case the client's changes to a file follow the server's.
  async export(index, directory) {
    await writeFiles(repositories[index].server, 0, directory);
    await writeFiles(repositories[index].client, 0, directory);
  },
};

async function runCommands() {
  for (let index = 0; index < Number(repositoryCount); index++) {
    const logs = { server: await openLog(index, "server"), client: await openLog(index, "client") };
    logs[role === "server" ? "client" : "server"].download({ start: 0, end: -1 });
    repositories.push(logs);
  }
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [name, ...parameters] = line.split("\t");
    await commands[name](...parameters);
    console.log("done");
  }
}

runCommands();
