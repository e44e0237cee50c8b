//! The properties that a client sets with `PROPPATCH`. Only that client sees them, and they are not synced.

use dav_server::fs::DavProp;
use gannet::TreePath;
use hyper::StatusCode;
use serde::{Deserialize, Serialize};

use crate::{failure::Failure, location::Access};

/// The most bytes of all properties of one path.
const MAX_PROPERTY_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
struct StoredProperty {
    name: String,
    prefix: Option<String>,
    namespace: Option<String>,
    xml: String,
}

/// Returns the properties that [`patch_properties`] has stored as `bytes`.
pub(crate) fn decode_properties(bytes: &[u8]) -> Vec<DavProp> {
    let stored: Vec<StoredProperty> = serde_json::from_slice(bytes).unwrap_or_default();
    Vec::from_iter(stored.into_iter().map(|property| DavProp {
        name: property.name,
        prefix: property.prefix,
        namespace: property.namespace,
        xml: Some(property.xml.into()),
    }))
}

pub(crate) fn is_same_property(left: &DavProp, right: &DavProp) -> bool {
    (&left.name, &left.namespace) == (&right.name, &right.namespace)
}

/// Sets each property of `patch` whose flag is true, and removes the others, all or none.
pub(crate) fn patch_properties(
    access: &Access,
    path: &TreePath,
    patch: &[(bool, DavProp)],
) -> Result<(), Failure> {
    access.editor.update_properties(path, |bytes| {
        let mut properties = decode_properties(bytes);
        for (is_set, property) in patch {
            properties.retain(|other| !is_same_property(other, property));
            properties.extend(is_set.then(|| property.clone()));
        }
        let stored = Vec::from_iter(properties.into_iter().map(|property| StoredProperty {
            xml: String::from_utf8_lossy(&property.xml.unwrap_or_default()).into_owned(),
            name: property.name,
            prefix: property.prefix,
            namespace: property.namespace,
        }));
        let bytes = serde_json::to_vec(&stored).expect("strings always serialize");
        if bytes.len() > MAX_PROPERTY_BYTES {
            let message =
                format!("The properties of one path may have {MAX_PROPERTY_BYTES} bytes.");
            return Err(Failure::new(StatusCode::INSUFFICIENT_STORAGE, message));
        }
        Ok(bytes)
    })
}
