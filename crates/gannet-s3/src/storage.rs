//! Blocking requests on a runtime of their own, so that signing and TLS never delay a relay's connections.

use std::{
    fmt,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_channel::{mpsc, oneshot};
use futures_util::{SinkExt, StreamExt, TryStreamExt, stream, stream::BoxStream};
use gannet_pack::{ByteStream, ObjectInfo, PackError, PackStorage, Version};
use object_store::{
    ClientConfigKey, ClientOptions, GetOptions, ObjectStore, PutMode, PutPayload, RetryConfig,
    UpdateVersion,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    path::Path,
    prefix::PrefixStore,
};
use tokio::{
    runtime::{Builder, Runtime},
    sync::watch,
};

use crate::{
    BucketUrl,
    error::{convert_error, format_error},
};

/// The longest wait for a response or the next part of one, unless `AWS_TIMEOUT` is set.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(20);
/// A put may take one further timeout for each multiple of this. `object_store` reports no progress of an upload.
const PUT_BYTES_PER_TIMEOUT: usize = 4 << 20;
/// The retries of one request, with exponential backoff from 100 ms. Callers retry through longer outages.
const MAX_RETRY_COUNT: usize = 4;
/// The parts of a response that are buffered for a slow reader.
const BUFFERED_PART_COUNT: usize = 16;
const MAX_THREAD_COUNT: usize = 8;

/// The requests of an [`S3Storage`], without retries and further pages.
#[derive(Debug, Default)]
pub struct RequestCounts {
    pub reads: AtomicU64,
    pub writes: AtomicU64,
    pub lists: AtomicU64,
    pub deletions: AtomicU64,
    pub errors: AtomicU64,
    pub read_bytes: AtomicU64,
    pub written_bytes: AtomicU64,
}

/// The objects below one prefix of a bucket.
pub struct S3Storage {
    client: Arc<Client>,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
}

struct Client {
    store: Box<dyn ObjectStore>,
    description: String,
    /// Without one, the client asks the machine's role for credentials.
    has_key: bool,
    timeout: Duration,
    counts: RequestCounts,
    is_closed: watch::Sender<bool>,
}

impl S3Storage {
    /// Configures a client from the `AWS_` variables among `variables`. It makes no request.
    pub fn new(
        url: &BucketUrl,
        variables: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, PackError> {
        let describe =
            |reason| PackError::Rejected(format!("invalid settings for {url}: {reason}"));
        let options = ClientOptions::new().with_timeout_disabled();
        let mut builder = AmazonS3Builder::new().with_client_options(options);
        let mut timeout = DEFAULT_TIMEOUT;
        for (name, value) in variables {
            // A file of variables may have CRLF line ends.
            let value = value.trim();
            if name == "AWS_TIMEOUT" {
                timeout = humantime::parse_duration(value)
                    .map_err(|error| describe(format!("AWS_TIMEOUT is {value:?}: {error}")))?;
            } else if name.starts_with("AWS_")
                && !value.is_empty()
                && let Ok(key) = name.to_ascii_lowercase().parse()
            {
                if value.contains(char::is_control) {
                    return Err(describe(format!(
                        "{name} has a line break or control character"
                    )));
                }
                builder = builder.with_config(key, value);
            }
        }
        let endpoint = (builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint))
            .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint));
        let has_key = builder
            .get_config_value(&AmazonS3ConfigKey::AccessKeyId)
            .is_some();
        let description = match endpoint {
            None => url.to_string(),
            Some(endpoint) if endpoint.contains(['@', ' ']) => {
                return Err(describe("AWS_ENDPOINT has a space or a user name".into()));
            }
            Some(endpoint) if endpoint.starts_with("https://") => format!("{url} at {endpoint}"),
            Some(endpoint) if endpoint.starts_with("http://") => {
                // A machine may have no certificates, which only a role's credentials would need.
                let key = AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates);
                builder = (builder.with_allow_http(true)).with_config(key, has_key.to_string());
                format!("{url} at {endpoint}")
            }
            Some(endpoint) => {
                return Err(describe(format!(
                    "AWS_ENDPOINT is {endpoint:?}, expected a URL that starts with https:// or http://"
                )));
            }
        };
        let store = (builder.with_bucket_name(&url.bucket))
            .with_retry(RetryConfig {
                max_retries: MAX_RETRY_COUNT,
                retry_timeout: timeout,
                ..RetryConfig::default()
            })
            .build()
            .map_err(|error| describe(format_error(&error)))?;
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = Builder::new_multi_thread()
            .worker_threads(core_count.min(MAX_THREAD_COUNT))
            .thread_name("object-store")
            .enable_all()
            .build()
            .map_err(|error| PackError::Unavailable(format!("cannot start threads: {error}")))?;
        Ok(Self {
            client: Arc::new(Client {
                store: Box::new(PrefixStore::new(store, url.prefix.clone())),
                description,
                has_key,
                timeout,
                counts: RequestCounts::default(),
                is_closed: watch::Sender::new(false),
            }),
            runtime: Some(runtime),
        })
    }

    /// Returns the counters of this storage's requests.
    pub fn get_counts(&self) -> &RequestCounts {
        &self.client.counts
    }

    /// Makes every running and later request fail at once.
    pub fn close(&self) {
        self.client.is_closed.send_replace(true);
    }

    /// As [`PackStorage::put_if`], and also returns the version id that a versioned bucket assigns.
    pub(crate) fn put_versioned(
        &self,
        key: &str,
        content: Bytes,
        expected: Option<&Version>,
    ) -> Result<(Version, Option<String>), PackError> {
        let mode = expected.map_or(PutMode::Create, |version| {
            PutMode::Update(UpdateVersion {
                e_tag: Some(version.0.clone()),
                version: None,
            })
        });
        let result = self.put_object(key, content.into(), mode)?;
        Ok((self.require_version(result.e_tag)?, result.version))
    }

    fn put_object(
        &self,
        key: &str,
        payload: PutPayload,
        mode: PutMode,
    ) -> Result<object_store::PutResult, PackError> {
        let (client, key) = (self.client.clone(), key.to_owned());
        let length = payload.content_length();
        increment(&client.counts.writes, 1);
        self.run(async move {
            let timeout = client.timeout * (1 + length / PUT_BYTES_PER_TIMEOUT) as u32;
            let path = Path::from(&*key);
            let request = client.store.put_opts(&path, payload, mode.into());
            let result = client.await_response(&key, timeout, request).await?;
            increment(&client.counts.written_bytes, length);
            Ok(result)
        })
    }

    /// Starts a get, and returns the object's ETag and the body.
    fn open_object(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<(Option<String>, ByteStream), PackError> {
        let (client, owned_key) = (self.client.clone(), key.to_owned());
        increment(&client.counts.reads, 1);
        let options = GetOptions::default().with_range(range.clone());
        let response = self.run(async move {
            let path = Path::from(&*owned_key);
            let request = client.store.get_opts(&path, options);
            (client.await_response(&owned_key, client.timeout, request)).await
        })?;
        // S3 shortens a range that ends after the object.
        if range.is_some_and(|range| range != response.range) {
            let (key, reason) = (key.into(), "it is truncated".into());
            return Err(PackError::Corrupt { key, reason });
        }
        let (e_tag, client) = (response.meta.e_tag.clone(), self.client.clone());
        let parts = self.iterate(key, response.into_stream());
        let count_bytes = move |part: &Result<Bytes, _>| {
            increment(
                &client.counts.read_bytes,
                part.as_ref().map_or(0, Bytes::len),
            );
        };
        Ok((e_tag, Box::new(parts.inspect(count_bytes))))
    }

    fn require_version(&self, e_tag: Option<String>) -> Result<Version, PackError> {
        e_tag.map(Version).ok_or_else(|| PackError::Unsupported {
            storage: self.to_string(),
            reason: "its responses have no ETag".into(),
        })
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let runtime = self.runtime.as_ref();
        runtime.expect("only drop takes the runtime").spawn(task);
    }

    fn run<T: Send + 'static>(
        &self,
        request: impl Future<Output = Result<T, PackError>> + Send + 'static,
    ) -> Result<T, PackError> {
        let (sender, receiver) = oneshot::channel();
        self.spawn(async move { drop(sender.send(request.await)) });
        futures_executor::block_on(receiver).unwrap_or_else(|_| Err(describe_abort()))
    }

    /// Returns the items of `items` up to its first error, with a timeout for each.
    fn iterate<T: Send + 'static>(
        &self,
        key: &str,
        mut items: BoxStream<'static, object_store::Result<T>>,
    ) -> impl Iterator<Item = Result<T, PackError>> + Send + use<T> {
        let (client, key) = (self.client.clone(), key.to_owned());
        let (mut sender, receiver) = mpsc::channel(BUFFERED_PART_COUNT);
        self.spawn(async move {
            loop {
                let item = (client.await_response(&key, client.timeout, items.try_next())).await;
                let is_last = !matches!(item, Ok(Some(_)));
                if sender.send(item).await.is_err() || is_last {
                    return;
                }
            }
        });
        let mut receiver = Some(futures_executor::block_on_stream(receiver));
        std::iter::from_fn(move || {
            // A task that ended without its last item must not look like a complete listing.
            let item = (receiver.as_mut()?.next()).unwrap_or_else(|| Err(describe_abort()));
            if !matches!(item, Ok(Some(_))) {
                receiver = None;
            }
            item.transpose()
        })
    }
}

impl Client {
    async fn await_response<T>(
        &self,
        key: &str,
        timeout: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, PackError> {
        let storage = &self.description;
        let mut is_closed = self.is_closed.subscribe();
        let result = tokio::select! {
            biased;
            _ = is_closed.wait_for(|is_closed| *is_closed) => return Err(describe_abort()),
            result = tokio::time::timeout(timeout, request) => result,
        };
        let error = match result {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) => convert_error(storage, key, error),
            Err(_) => PackError::Unavailable(format!(
                "{storage} did not answer within the timeout of {timeout:?}"
            )),
        };
        if !matches!(
            error,
            PackError::NotFound { .. } | PackError::Conflict { .. }
        ) {
            increment(&self.counts.errors, 1);
        }
        Err(match error {
            PackError::Unavailable(message) if !self.has_key => PackError::Unavailable(format!(
                "{message}. Unless this machine has a role, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            )),
            error => error,
        })
    }
}

impl PackStorage for S3Storage {
    fn put(&self, key: &str, parts: Vec<Bytes>) -> Result<(), PackError> {
        (self.put_object(key, PutPayload::from_iter(parts), PutMode::Overwrite)).map(drop)
    }

    fn put_if(
        &self,
        key: &str,
        content: Bytes,
        expected: Option<&Version>,
    ) -> Result<Version, PackError> {
        Ok(self.put_versioned(key, content, expected)?.0)
    }

    fn get(&self, key: &str) -> Result<(Bytes, Version), PackError> {
        let (e_tag, parts) = self.open_object(key, None)?;
        let content = parts.collect::<Result<Vec<_>, _>>()?.concat();
        Ok((content.into(), self.require_version(e_tag)?))
    }

    fn open_range(&self, key: &str, range: Range<u64>) -> Result<ByteStream, PackError> {
        Ok(self.open_object(key, Some(range))?.1)
    }

    fn list(&self, directory: &str) -> Result<Vec<ObjectInfo>, PackError> {
        increment(&self.client.counts.lists, 1);
        let objects = self.client.store.list(Some(&directory.into()));
        let objects = objects.map_ok(|object| ObjectInfo {
            key: object.location.into(),
            length: object.size,
        });
        self.iterate(directory, objects.boxed()).collect()
    }

    fn delete(&self, keys: &[String]) -> Result<(), PackError> {
        let Some(first_key) = keys.first() else {
            return Ok(());
        };
        increment(&self.client.counts.deletions, 1);
        let paths = Vec::from_iter(keys.iter().map(|key| Ok(Path::from(&**key))));
        let results = (self.client.store).delete_stream(stream::iter(paths).boxed());
        (self.iterate(first_key, results)).try_for_each(|result| result.map(drop))
    }
}

impl fmt::Display for S3Storage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.client.description)
    }
}

impl Drop for S3Storage {
    /// The last owner may be a task of another runtime, which must not block.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn increment(counter: &AtomicU64, amount: usize) {
    counter.fetch_add(amount as u64, Ordering::Relaxed);
}

fn describe_abort() -> PackError {
    PackError::Unavailable("a request to the object store was aborted".into())
}
