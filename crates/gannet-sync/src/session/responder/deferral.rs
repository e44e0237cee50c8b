//! Holds back the input from the first request for a repository that is still being restored.

use gannet_core::{History, RepositoryId};

use super::Responder;
use crate::session::{
    SessionError,
    message::{Channel, Message},
};

/// The messages that wait. They keep their order, since the later ones depend on the first.
pub(super) struct Deferral {
    /// An id with the prefix of the repository that the first message opens.
    pub awaited: RepositoryId,
    messages: Vec<(Channel, Message)>,
    /// The length of their frames.
    pub byte_count: usize,
    /// Whether the messages are to be handled now, which refuses the repositories that are not restored.
    pub is_expired: bool,
}

impl Responder {
    /// Returns whether input waits for a restore.
    pub fn has_deferred_input(&self) -> bool {
        self.deferral.is_some()
    }

    /// Returns whether the driver should call [`Self::resume_input`].
    pub fn can_resume_input(&self) -> bool {
        self.deferral.as_ref().is_some_and(|deferral| {
            deferral.is_expired || !self.policy.request_restore(&deferral.awaited.get_prefix())
        })
    }

    /// Handles the deferred messages, up to the next that must wait.
    pub fn resume_input(&mut self, history: &dyn History) -> Result<(), SessionError> {
        let Some(deferral) = self.deferral.take() else {
            return Ok(());
        };
        for (channel, message) in deferral.messages {
            match deferral.is_expired {
                true => self.handle_message(history, channel, message)?,
                false => self.handle_or_defer(history, channel, message)?,
            }
        }
        (self.deferral.iter_mut()).for_each(|next| next.byte_count = deferral.byte_count);
        Ok(())
    }

    pub(super) fn handle_or_defer(
        &mut self,
        history: &dyn History,
        channel: Channel,
        message: Message,
    ) -> Result<(), SessionError> {
        let prefix = match &message {
            Message::Open(open) => Some(open.name.get_prefix()),
            Message::Follow(follow) => Some(follow.open.name.get_prefix()),
            _ => None,
        };
        // Each repository is requested at once, so that all are restored in parallel.
        if let Some(prefix) = prefix.filter(|prefix| self.policy.request_restore(prefix))
            && self.deferral.is_none()
        {
            let mut awaited = RepositoryId::ZERO;
            awaited.0[..prefix.len()].copy_from_slice(&prefix);
            self.deferral = Some(Box::new(Deferral {
                awaited,
                messages: Vec::new(),
                byte_count: 0,
                is_expired: false,
            }));
        }
        match &mut self.deferral {
            Some(deferral) => deferral.messages.push((channel, message)),
            None => self.handle_message(history, channel, message)?,
        }
        Ok(())
    }
}
