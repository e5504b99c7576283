//! The controller's side of `weir admin`: the certificate, the catch-up and the network's status around each command.

use super::{
    api::{AdminCertificate, AdminReply, AdminRequest, AdminResponse, AdminRole, RequestOptions, SKIP_CONTEXT},
    authentication::find_device,
    authorization::Principal,
    execution::Command,
};
use crate::{
    controller::Controller,
    error::{Error, refuse_input},
    request_order::RequestStart,
};

const KEY_REQUIRED_MESSAGE: &str = "a controller that has not caught up cannot tell whether an admin is revoked; run \
    `skip-catch-up` with its configuration, so that the state directory holds its `network-key`";

impl Controller {
    pub(crate) async fn handle_admin_request(
        &self,
        certificate: &AdminCertificate,
        request: AdminRequest,
        options: RequestOptions,
        start: RequestStart,
    ) -> Result<AdminResponse, Error> {
        // The admin may have been revoked through another replica.
        self.refresh_snapshot().await?;
        Principal::Certificate(certificate).require_role(&self.get_snapshot(), AdminRole::Auditor, "this command")?;
        let mut is_replicated = true;
        let reply = match request {
            AdminRequest::GetStatus => {
                // A first use revokes the name's earlier credentials. The status must also work while no write does,
                // and the next command repeats this one.
                if self.check_caught_up().is_ok() && find_device(&self.get_snapshot(), certificate).is_none() {
                    let _ = self.record_admin(certificate).await;
                }
                AdminReply::Problems(self.find_problems().await?)
            }
            AdminRequest::SkipCatchUp if self.check_caught_up().is_ok() => AdminReply::Done,
            AdminRequest::SkipCatchUp => return Err(refuse_input(None, KEY_REQUIRED_MESSAGE).into()),
            AdminRequest::SkipCatchUpWithKey { signature } => {
                let key = self.get_snapshot().authority.chain().newest_key();
                if !key.verify(SKIP_CONTEXT, &certificate.body.key, &signature) {
                    return Err(refuse_input(None, KEY_REQUIRED_MESSAGE).into());
                }
                self.skip_catch_up(certificate.body.name.as_str()).await?;
                AdminReply::Done
            }
            request => {
                self.wait_for_startup().await?;
                self.record_admin(certificate).await?;
                let command = Command { principal: Principal::Certificate(certificate), options, start };
                let outcome = self.execute_command(&command, &request).await?;
                is_replicated = outcome.is_replicated;
                outcome.reply
            }
        };
        // The request has taken effect, so its reply must not fail. The next command renews instead.
        let renewed_certificate = self.renew_admin(certificate).await.ok().flatten();
        let newest_key = self.get_snapshot().authority.chain().newest_key();
        Ok(AdminResponse { status: self.get_network_status(), newest_key, renewed_certificate, is_replicated, reply })
    }
}
